#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <filesystem>

#include "base/file.h"
#include "base/read_log.h"
#include "fragment/random_facts.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"
#include "node/reread_guard.h"

namespace shellcube::node {
namespace {

// A mapped run with no lease, so that a write and an eviction can stand for a lying device.
class RereadTest : public ::testing::Test {
 protected:
  void SetUp() override {
    const fragment::Facts facts = table_.Make(20'000, 500);
    const std::string bytes = fragment::BuildRun(table_.schema, table_.layout,
                                                 fragment::Concatenate(table_.schema, {&facts, 1}));
    file_ = Descriptor::Open(std::filesystem::current_path(), O_RDWR | O_TMPFILE).value();
    ASSERT_EQ(write(file_.get(), bytes.data(), bytes.size()), bytes.size());
    address_ = mmap(nullptr, bytes.size(), PROT_READ, MAP_SHARED, file_.get(), 0);
    view_ = {static_cast<const char*>(address_), bytes.size()};
    Evict();
    ReadLog::Own().TakeDiskRead();
    run_ = fragment::Run::Open({.view = view_}).value();
    if (!ReadLog::Own().TakeDiskRead()) GTEST_SKIP() << "this folder is not on a disk";
    guard_.Add(view_, run_);
  }
  void TearDown() override { munmap(address_, view_.size()); }

  void Evict() {
    fsync(file_.get());
    madvise(address_, view_.size(), MADV_DONTNEED);
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  void Rot(const char* byte) {
    const char rotten = static_cast<char>(*byte ^ 1);
    ASSERT_EQ(pwrite(file_.get(), &rotten, 1, byte - view_.data()), 1);
    Evict();
  }

  // Reads as a scan does, and gives the first byte of the level's planes.
  const char* Scan(int dimension) {
    const ColumnId column{run_->directory().dimensions(dimension).levels().rbegin()->column()};
    const auto* planes = reinterpret_cast<const char*>(run_->Level(column).value()->planes.first);
    sum_ = sum_ + *planes;
    return planes;
  }

  testing::RandomTable table_{3};
  Descriptor file_;
  void* address_ = nullptr;
  std::string_view view_;
  std::shared_ptr<const fragment::Run> run_;
  RereadGuard guard_;
  volatile int sum_ = 0;
};

TEST_F(RereadTest, APageThatComesBackChangedIsCaughtByTheScanThatReadsIt) {
  const char* planes = Scan(0);
  EXPECT_TRUE(guard_.Check());
  Evict();
  Scan(0);
  EXPECT_TRUE(guard_.Check());
  Rot(planes);
  Scan(0);
  EXPECT_FALSE(guard_.Check());
}

TEST_F(RereadTest, APageThatAnotherScanBroughtBackIsCaughtAtItsNextUse) {
  const char* planes = Scan(0);
  EXPECT_TRUE(guard_.Check());
  Rot(planes);
  sum_ = static_cast<int>(Checksum(view_));  // As the kernel reads around a fault.
  EXPECT_TRUE(guard_.Check());
  Scan(0);
  EXPECT_FALSE(guard_.Check());
}

}  // namespace
}  // namespace shellcube::node
