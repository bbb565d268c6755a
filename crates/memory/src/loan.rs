use std::sync::Arc;

use crate::{Governor, Reservation};

/// Memory for another process, which counts against this one's budget although the kernel's figure does not show it.
pub struct Loan {
    reservation: Reservation,
    is_granted: bool,
}

impl Loan {
    /// It is reserved at once, so that other work starts to make room, but is not to be used until `try_grant`.
    pub fn request(governor: &Arc<Governor>, bytes: usize) -> Self {
        let mut reservation = governor.account().reservation();
        reservation.resize(bytes);
        Self { reservation, is_granted: false }
    }

    pub fn try_grant(&mut self) -> bool {
        let (governor, bytes) = (self.reservation.account().governor(), self.reservation.bytes());
        if !self.is_granted && governor.admits() && governor.has_headroom(bytes) {
            governor.change_lent(|lent| lent + bytes);
            self.is_granted = true;
        }
        self.is_granted
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        if self.is_granted {
            self.reservation.account().governor().change_lent(|lent| lent - self.reservation.bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Backstop;

    #[test]
    fn what_is_lent_counts_as_resident_until_it_is_given_back() {
        let dir = tempfile::tempdir().unwrap();
        let governor = Governor::new(100, dir.path().into()).unwrap();
        governor.set_backstop(Backstop::new(200, || 100, || {}));
        let (mut first, mut second) = (Loan::request(&governor, 50), Loan::request(&governor, 50));
        assert!(first.try_grant() && !second.try_grant());
        drop(first);
        assert!(second.try_grant());
    }
}
