// Which instruction set the kernels use.
#pragma once

namespace shellcube::fragment {

// Holds the kernels to AVX2 if the environment has SHELLCUBE_SIMD=avx2. Otherwise they use the
// best that the processor has. Only the first call does anything.
//
// The switch gains no speed: on Zen 5 it costs 5 to 23%, so it is off. Turn it on to test or time
// what a machine without AVX-512 will run. See journal/baseline.md.
void ChooseSimd();

}  // namespace shellcube::fragment
