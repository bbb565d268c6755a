//! Which vector instructions the processor has.

use std::sync::LazyLock;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
pub(crate) enum Level {
    Any,
    Avx2,
    Avx512,
}

/// Runs `work` with the widest vectors. Only what is inlined into it gets them, so mark it `#[inline(always)]`.
#[inline(always)]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "instructions are chosen at run time"))]
pub fn widest<T>(work: impl FnOnce() -> T) -> T {
    match level() {
        // SAFETY: `detect` has found every feature that these functions enable.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 => unsafe { with_avx512(work) },
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 => unsafe { with_avx2(work) },
        _ => work(),
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi")]
fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
    work()
}

#[inline]
pub(crate) fn level() -> Level {
    static DETECTED: LazyLock<Level> = LazyLock::new(detect);
    #[cfg(test)]
    return HIGHEST.get().min(*DETECTED);
    #[cfg(not(test))]
    *DETECTED
}

fn detect() -> Level {
    #[cfg(target_arch = "x86_64")]
    {
        macro_rules! has {
            ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
        }
        if has!("avx2", "bmi1", "bmi2", "lzcnt", "popcnt") {
            // The processors that lack VBMI are those that slow their clocks down for 512 bits.
            let is_wide = has!("fma", "f16c", "avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi");
            return if is_wide { Level::Avx512 } else { Level::Avx2 };
        }
    }
    Level::Any
}

#[cfg(test)]
thread_local!(static HIGHEST: std::cell::Cell<Level> = const { std::cell::Cell::new(Level::Avx512) });

/// Runs a test with each level that this processor has.
#[cfg(test)]
pub(crate) fn at_every_level(test: impl Fn()) {
    for level in [Level::Any, Level::Avx2, Level::Avx512] {
        HIGHEST.set(level);
        test();
    }
}
