use std::io;

use model::{Error, Result};

/// A refusal is an answer, the same on every voter. A failed disk is not, and stops this voter.
pub(super) enum Fault {
    Refused(Error),
    Disk(io::Error),
}

impl Fault {
    pub fn sort<T>(result: Result<T, Self>) -> io::Result<Result<T>> {
        match result {
            Ok(value) => Ok(Ok(value)),
            Err(Self::Refused(error)) => Ok(Err(error)),
            Err(Self::Disk(error)) => Err(error),
        }
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Refused(error)
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Disk(error)
    }
}
