// Which instruction set the kernels use.
#pragma once

namespace shellcube::fragment {

// Holds the kernels to AVX2 if the environment has SHELLCUBE_SIMD=avx2. Otherwise they use the
// best that the processor has. Only the first call does anything.
void ChooseSimd();

}  // namespace shellcube::fragment
