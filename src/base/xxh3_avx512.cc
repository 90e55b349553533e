// CMakeLists.txt gives this file its instruction set.
#include "base/xxh3-inl.h"

constinit const shellcube::xxh3::Functions shellcube::xxh3::kAvx512 = kCompiledHere;
