//! Plain loops, compiled for the widest vectors that this processor has.

/// `work` must be marked `#[inline(always)]`, or it is compiled only for the narrowest.
#[allow(unsafe_code)]
pub fn with_widest<T>(work: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f,avx512bw")]
        fn with_avx512<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        #[target_feature(enable = "avx2")]
        fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // Processors from before GFNI lower their clocks for 512 bits.
        if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("gfni") {
            // SAFETY: it has the instructions.
            return unsafe { with_avx512(work) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: the same.
            return unsafe { with_avx2(work) };
        }
    }
    work()
}
