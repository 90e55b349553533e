#include "store/file_system.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/file.h"
#include "store/file_name.h"
#include "store/guarded_mapping.h"
#include "store/store.h"

namespace shellcube::store {
namespace {

class LocalFiles : public testing::Test {
 protected:
  LocalFiles() {
    std::string pattern = std::filesystem::temp_directory_path() / "shellcube-store-XXXXXX";
    folder_ = mkdtemp(pattern.data());
    path_ = folder_ / "file";
    LocalFileSystem().Write(path_, text_).value();
  }
  ~LocalFiles() override { std::filesystem::remove_all(folder_); }

  const std::string text_ = std::string((2 << 20) + 123, 'x');
  std::filesystem::path folder_;
  std::filesystem::path path_;
};

TEST_F(LocalFiles, ReadersAndDeletionLeaveAMappingIntact) {
  const auto mapping = LocalFileSystem().Map(path_).value();
  EXPECT_EQ(LocalFileSystem().DigestOnDisk(path_).value(), DigestOf(text_));
  LocalFileSystem().Rename(path_, folder_ / "other").value();
  LocalFileSystem().Remove(folder_ / "other").value();
  EXPECT_EQ(mapping->view(), text_);
  EXPECT_TRUE(mapping->intact());
}

TEST_F(LocalFiles, OnlyWhatIsMissingCountsAsAbsent) {
  std::filesystem::create_directory(folder_ / "folder");
  std::filesystem::create_symlink("nowhere", folder_ / "gone");
  EXPECT_EQ(LocalFileSystem().List(folder_).value().size(), 1);
  EXPECT_EQ(ReadIfPresent(path_).value(), text_);
  EXPECT_EQ(ReadIfPresent(folder_ / "gone").value(), std::nullopt);
  EXPECT_TRUE(IsPresent(path_).value());
  EXPECT_FALSE(IsPresent(folder_ / "gone").value());

  std::filesystem::create_symlink("loop", folder_ / "loop");
  EXPECT_FALSE(LocalFileSystem().List(folder_).has_value());
  EXPECT_FALSE(ReadIfPresent(folder_ / "loop").has_value());
  EXPECT_FALSE(IsPresent(folder_ / "loop").has_value());
}

TEST_F(LocalFiles, AFileThatCannotBeExaminedIsCleanedUpAndCostsNoDisk) {
  Store store({folder_ / "disk"}, "me");
  const FileName name{.digest = DigestOf("lost"), .bytes = 4, .change = 1};
  const auto path = folder_ / "disk" / "files-v1" / name.Text();
  std::filesystem::create_symlink(path, path);
  store.CheckDisks();
  EXPECT_EQ(store.Describe().disks(0).failure(), "");
  pb::CleanRequest order;
  order.set_horizon(2);
  EXPECT_TRUE(store.Clean(order).complete());
  EXPECT_FALSE(std::filesystem::is_symlink(path));
}

TEST_F(LocalFiles, AWriterSpoilsAMappingBeforeItWrites) {
  const auto mapping = LocalFileSystem().Map(path_).value();
  ASSERT_EQ(open(path_.c_str(), O_WRONLY | O_NONBLOCK), -1) << "a writer must be held up";
  while (mapping->intact()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  std::fstream writer(path_, std::ios::in | std::ios::out);
  writer << "changed";
  writer.close();
  std::filesystem::resize_file(path_, 4096);
  EXPECT_EQ(mapping->view(), text_);
  EXPECT_TRUE(LocalFileSystem().Map(path_).value()->intact());
}

TEST_F(LocalFiles, AMappingIsGuardedAfterItsThreadHasEnded) {
  std::shared_ptr<const Mapping> mapping;
  std::jthread([&] { mapping = LocalFileSystem().Map(path_).value(); }).join();
  std::fstream(path_, std::ios::in | std::ios::out) << "changed";
  EXPECT_FALSE(mapping->intact());
  EXPECT_TRUE(mapping->view() == text_);
}

// A lease is refused with EAGAIN while a writer has the file open, just as NFS refuses it.
TEST_F(LocalFiles, WithoutALeaseAMappingIsIntactUntilAWrite) {
  std::filesystem::last_write_time(
      path_, std::filesystem::last_write_time(path_) - std::chrono::seconds(1));
  std::fstream writer(path_, std::ios::in | std::ios::out);
  const auto mapping = LocalFileSystem().Map(path_).value();
  LocalFileSystem().Rename(path_, folder_ / "other").value();
  EXPECT_TRUE(mapping->intact());
  writer << "changed" << std::flush;
  EXPECT_FALSE(mapping->intact());
}

// Reading past a truncated file's end faults just as reading a bad sector does.
TEST_F(LocalFiles, AFailedReadSpoilsAMappingAndNotTheProcess) {
  const auto mapping = MapGuarded(open(path_.c_str(), O_RDONLY), /*lease=*/false);
  std::filesystem::resize_file(path_, 4096);
  EXPECT_TRUE(mapping->intact());
  EXPECT_NE(DigestOf(mapping->view()), DigestOf(text_));
  EXPECT_FALSE(mapping->intact());
}

TEST_F(LocalFiles, ASpillHasNoName) {
  const Bytes spilled = LocalFileSystem().Spill(folder_, text_).value();
  EXPECT_EQ(spilled.view, text_);
  EXPECT_EQ(LocalFileSystem().List(folder_).value().size(), 1);
}

}  // namespace
}  // namespace shellcube::store
