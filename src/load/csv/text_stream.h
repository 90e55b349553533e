// A text file's bytes, decompressed and in UTF-8, a block at a time.
#pragma once

#include <arrow/io/type_fwd.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"

namespace shellcube::load {

inline constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

// What the file holds, decompressed as its first bytes tell. If they tell nothing, it is `file`.
Result<std::shared_ptr<arrow::io::InputStream>> Unpacked(
    const std::shared_ptr<arrow::io::RandomAccessFile>& file, const std::filesystem::path& path);

// Some text, with room to put the end of the block before it in front.
class TextBlock {
 public:
  static constexpr std::size_t kRoomBefore = 1 << 20;
  static constexpr std::size_t kReadableAfter = 32;

  TextBlock() = default;
  explicit TextBlock(std::size_t bytes);

  [[nodiscard]] std::string_view text() const { return std::string_view(text_); }
  [[nodiscard]] char* data() { return text_.data(); }
  void Shorten(std::size_t bytes) { text_ = text_.first(bytes); }
  // Requires: at most kRoomBefore bytes, once.
  void Prepend(std::string_view start);
  // For a file's end. Drops any Ctrl-Z, with which DOS and Windows' `copy` mark it, and then adds a
  // line break, unless the text is empty or ends in one.
  void EndLine();

 private:
  std::unique_ptr<char[]> memory_;
  std::span<char> text_;
};

// Thread-safety: one thread at a time.
class TextStream {
 public:
  // A block that any thread may fetch, once, even after the stream has gone.
  using Pending = std::move_only_function<Result<TextBlock>()>;

  // The first bytes tell the compression, and a byte-order mark overrules `encoding`. That is a
  // name that iconv knows, or empty for UTF-8.
  static Result<std::unique_ptr<TextStream>> Open(const std::filesystem::path& path,
                                                  const std::string& encoding);

  // The next `bytes`, or fewer at the end. Only what must be done in order is done here.
  Result<Pending> Take(std::size_t bytes);
  Result<TextBlock> Read(std::size_t bytes) { return SC_TRY(Take(bytes))(); }

  [[nodiscard]] bool has_ended() const { return has_ended_; }
  [[nodiscard]] std::uint64_t file_bytes() const { return file_bytes_; }
  // About how much of the file the blocks so far stand for.
  [[nodiscard]] std::uint64_t file_position() const { return file_position_; }

 private:
  Status Rewind();

  std::filesystem::path path_;
  std::shared_ptr<arrow::io::RandomAccessFile> file_;
  std::uint64_t file_bytes_ = 0;
  std::shared_ptr<arrow::io::InputStream> text_;  // The file itself, if it is plain UTF-8.
  std::uint64_t file_position_ = 0;
  bool has_ended_ = false;
};

}  // namespace shellcube::load
