//! A small write is inlined by default and a large one makes files, and a promise must hold for both.

use crate::harness::{Cluster, USUAL_OPTIONS};

#[derive(Clone, Copy)]
pub enum Writes {
    OnFiles,
    Inlined,
}

impl Writes {
    pub async fn cluster(self, nodes: usize) -> Cluster {
        self.cluster_with(nodes, USUAL_OPTIONS).await
    }

    pub async fn cluster_with(self, nodes: usize, options: &str) -> Cluster {
        match self {
            Self::OnFiles => Cluster::on_files_with(nodes, options).await,
            Self::Inlined => Cluster::start_with(nodes, options).await,
        }
    }
}

/// Makes two tests of a function that takes `Writes`.
macro_rules! test_both_ways {
    ($test:ident) => {
        mod $test {
            #[tokio::test]
            async fn on_files() {
                super::$test(super::Writes::OnFiles).await;
            }

            #[tokio::test]
            async fn inlined() {
                super::$test(super::Writes::Inlined).await;
            }
        }
    };
}
pub(crate) use test_both_ways;
