//! `shardline.memory`: what each node holds, against its budget.

use memory::Governor;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Vitals {
    /// Both are known only where the kernel reports what a process holds.
    pub budget_bytes: Option<u64>,
    pub resident_bytes: Option<u64>,
    pub pool_bytes: u64,
    pub reserved_bytes: u64,
    pub spill_bytes: u64,
}

impl Vitals {
    pub fn of(governor: &Governor) -> Self {
        let (resident, budget) = governor.resident_and_budget_bytes().unzip();
        Self {
            budget_bytes: budget.map(|bytes| bytes as u64),
            resident_bytes: resident.map(|bytes| bytes as u64),
            pool_bytes: governor.pool_bytes() as u64,
            reserved_bytes: governor.used_bytes() as u64,
            spill_bytes: governor.spill_bytes(),
        }
    }
}
