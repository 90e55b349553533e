// Named places at which a test can hold or fail the real code, so that it aims a fault at a step
// and not at a moment. tests/points.py is the other end.
//
// They are inert in a release: only a program that runs from its build folder heeds
// SHELLCUBE_TEST_POINTS, and an inert point costs one comparison.
//
// Name a point "part.step", as a literal. Thread-safety: any thread may reach one.
#pragma once

#include <string_view>

#include "base/error.h"

namespace shellcube {

// Blocks the calling thread for as long as a test holds it here. The test may kill the process.
void HoldPoint(std::string_view name);

// The same, and the test may instead have it fail, with a code of its choice.
[[nodiscard]] Status FailPoint(std::string_view name);

}  // namespace shellcube
