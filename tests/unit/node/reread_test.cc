#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <latch>
#include <thread>

#include "base/file.h"
#include "base/read_log.h"
#include "fragment/random_facts.h"
#include "fragment/run.h"
#include "fragment/run_builder.h"
#include "node/storage/reread_guard.h"

namespace shellcube::node {
namespace {

std::uint64_t BlocksRead() { return ThreadReads::Now().blocks; }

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
    const std::uint64_t blocks_read = BlocksRead();
    run_ = fragment::Run::Open({.view = view_}).value();
    if (BlocksRead() == blocks_read) GTEST_SKIP() << "this folder is not on a disk";
    guard_.Add(view_, run_);
  }
  void TearDown() override { munmap(address_, view_.size()); }

  void Evict() {
    fsync(file_.get());
    madvise(address_, view_.size(), MADV_DONTNEED);
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  void Flip(const char* byte) {
    const char rotten = static_cast<char>(*byte ^ 1);
    ASSERT_EQ(pwrite(file_.get(), &rotten, 1, byte - view_.data()), 1);
  }

  void Rot(const char* byte) {
    Flip(byte);
    Evict();
  }

  bool IsCached(const char* byte) {
    const std::ptrdiff_t page = getpagesize();
    unsigned char state = 0;
    mincore(static_cast<char*>(address_) + ((byte - view_.data()) / page * page), 1, &state);
    return (state & 1) != 0;
  }

  // Reads as a scan does, and gives the first byte of the level's planes.
  const char* Read(int dimension) {
    const ColumnId column{run_->directory().dimensions(dimension).levels().rbegin()->column()};
    const auto* planes = reinterpret_cast<const char*>(run_->Level(column).value()->planes.first);
    sum_ += *planes;
    return planes;
  }

  bool Scan(int dimension) {
    const RereadGuard::Reader reader(guard_);
    Read(dimension);
    return guard_.Check();
  }

  // Until a scan has no doubt left to settle. Gives the byte that scans of dimension 0 read.
  const char* Warm() {
    for (int round = 0; round < 3; ++round) EXPECT_TRUE(Scan(0));
    return Read(0);
  }

  testing::RandomTable table_{3};
  Descriptor file_;
  void* address_ = nullptr;
  std::string_view view_;
  std::shared_ptr<const fragment::Run> run_;
  RereadGuard guard_;
  std::atomic<std::uint64_t> sum_ = 0;
};

TEST_F(RereadTest, APageThatComesBackChangedIsCaughtByTheScanThatReadsIt) {
  const char* planes = Warm();
  Evict();
  EXPECT_TRUE(Scan(0));
  Rot(planes);
  EXPECT_FALSE(Scan(0));
}

TEST_F(RereadTest, AFileStaysGuardedWhileOthersComeAndGo) {
  const char* planes = Warm();
  const Bytes other = Bytes::Own(std::string(view_));
  for (int round = 0; round < 2; ++round) {
    guard_.Add(other.view, fragment::Run::Open(other).value());
    Evict();
    EXPECT_TRUE(Scan(0));
  }
  Rot(planes);
  EXPECT_FALSE(Scan(0));
}

TEST_F(RereadTest, AJoinMayReadAnotherShardsFileWhereAClosedOneLay) {
  std::string place(view_);
  auto closed = fragment::Run::Open({.view = place}).value();
  guard_.Add(place, closed);
  const char* planes = Warm();
  Evict();
  EXPECT_TRUE(Scan(0));
  closed = nullptr;
  std::ranges::fill(place, 'x');
  const auto join = [&] {
    const RereadGuard::Reader reader(guard_);
    Read(0);
    ReadLog::Note(place);
    return guard_.Check();
  };
  EXPECT_TRUE(join());
  Rot(planes);
  EXPECT_FALSE(join());
}

TEST_F(RereadTest, APageThatAnotherScanBroughtBackIsCaughtAtItsNextUse) {
  Rot(Warm());
  {
    const RereadGuard::Reader reader(guard_);
    sum_ += Checksum(view_);  // As the kernel reads around a fault.
    EXPECT_TRUE(guard_.Check());
  }
  EXPECT_FALSE(Scan(0));
}

TEST_F(RereadTest, APageThatAScanBroughtBackBeforeGivingUpIsCaught) {
  Rot(Warm());
  {
    const RereadGuard::Reader reader(guard_);
    sum_ += Checksum(view_);
  }
  EXPECT_FALSE(Scan(0));
}

TEST_F(RereadTest, APageThatAnotherProgramBroughtBackIsCaught) {
  const char* planes = Warm();
  const std::optional<std::uint64_t> signs = SignsOfEviction();
  // Evicted as the kernel does it, which leaves a trace, and not dropped from the cache.
  Flip(planes);
  fsync(file_.get());
  for (int round = 0; round < 10 && IsCached(planes); ++round) {
    madvise(address_, view_.size(), MADV_PAGEOUT);
  }
  if (IsCached(planes) || !signs) GTEST_SKIP() << "the kernel won't evict the page";

  std::string copy(view_.size(), '\0');
  const pid_t child = fork();
  if (child == 0) _exit(pread(file_.get(), copy.data(), copy.size(), 0) > 0 ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  ASSERT_EQ(status, 0);
  for (int round = 0; round < 100 && SignsOfEviction() == signs; ++round) {
    std::this_thread::sleep_for(std::chrono::milliseconds(kEvictionsLag) / 30);
  }
  EXPECT_FALSE(Scan(0));
}

TEST_F(RereadTest, APageThatAnUnfinishedScanBroughtBackIsCaught) {
  Rot(Warm());
  std::latch has_read(1);
  std::latch may_end(1);
  const std::jthread first([&] {
    const RereadGuard::Reader reader(guard_);
    sum_ += Checksum(view_);
    has_read.count_down();
    may_end.wait();
  });
  has_read.wait();
  EXPECT_FALSE(Scan(0));
  may_end.count_down();
}

TEST_F(RereadTest, AnotherThreadSeesTheSameCountOfBlocks) {
  const ReadLog& log = ReadLog::Own();
  std::optional<std::uint64_t> seen;
  const std::uint64_t before = BlocksRead();
  std::jthread([&] { seen = log.BlocksRead(); }).join();
  EXPECT_GE(seen, before);
  EXPECT_LE(seen, BlocksRead());
}

}  // namespace
}  // namespace shellcube::node
