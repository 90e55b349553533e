// Runs a test once for each instruction set that was built and that the processor has.
#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace shellcube::testing {

class EveryTarget : public ::testing::TestWithParam<std::int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

}  // namespace shellcube::testing

#define SC_RUN_ON_EVERY_TARGET(Suite)                                                \
  INSTANTIATE_TEST_SUITE_P(Targets, Suite,                                           \
                           ::testing::ValuesIn(hwy::SupportedAndGeneratedTargets()), \
                           [](const auto& target) { return hwy::TargetName(target.param); })
