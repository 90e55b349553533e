#include "load/csv/text_stream.h"

#include <arrow/buffer.h>
#include <arrow/io/compressed.h>
#include <arrow/io/interfaces.h>
#include <arrow/io/transform.h>
#include <arrow/util/compression.h>
#include <iconv.h>

#include <algorithm>
#include <cerrno>
#include <format>

#include "load/arrow_result.h"
#include "load/input/input.h"

namespace shellcube::load {
namespace {

using Buffer = std::shared_ptr<arrow::Buffer>;

constexpr std::int64_t kMagicBytes = 10;

arrow::Compression::type CompressionOf(std::string_view head) {
  if (head.starts_with("\x1f\x8b")) return arrow::Compression::GZIP;
  if (head.starts_with("\x28\xb5\x2f\xfd")) return arrow::Compression::ZSTD;
  // pzstd begins with a skippable frame, whose first byte is any of sixteen.
  if (head.size() >= 4 && (head[0] & 0xf0) == 0x50 && head.substr(1, 3) == "\x2a\x4d\x18") {
    return arrow::Compression::ZSTD;
  }
  if (head.starts_with("\x04\x22\x4d\x18")) return arrow::Compression::LZ4_FRAME;
  if (head.starts_with("BZh") && head.ends_with("1AY&SY")) return arrow::Compression::BZ2;
  return arrow::Compression::UNCOMPRESSED;
}

// Turns consecutive buffers into UTF-8. An empty one is the end.
class Decoder {
 public:
  static Result<Decoder> For(const std::string& encoding) {
    iconv_t converter = iconv_open("UTF-8", encoding.c_str());
    if (reinterpret_cast<std::intptr_t>(converter) == -1) {
      return Fail(code::kInvalid, std::format("there is no encoding '{}'", encoding),
                  "Use a name such as windows-1252, iso-8859-15, macroman or utf-16le.");
    }
    Decoder decoder;
    decoder.converter_.reset(converter, iconv_close);
    decoder.encoding_ = encoding;
    return decoder;
  }

  arrow::Result<Buffer> operator()(const Buffer& next) {
    constexpr std::size_t kMostGrowth = 4;
    constexpr std::size_t kMostHeldBack = 4;
    pending_.append(std::string_view(*next));
    std::string text(kMostGrowth * (pending_.size() + kMostHeldBack), '\0');
    char* in = pending_.data();
    char* out = text.data();
    std::size_t left = pending_.size();
    std::size_t room = text.size();
    // A character that the buffer cuts in two waits for the next.
    if (iconv(converter_.get(), &in, &left, &out, &room) == static_cast<std::size_t>(-1) &&
        (errno != EINVAL || next->size() == 0)) {
      return arrow::Status::Invalid("byte ", decoded_ + (in - pending_.data()), " is not valid ",
                                    encoding_);
    }
    // Some encodings hold a letter back, to see whether an accent follows.
    if (next->size() == 0) iconv(converter_.get(), nullptr, nullptr, &out, &room);
    decoded_ += pending_.size() - left;
    pending_.erase(0, pending_.size() - left);
    text.resize(text.size() - room);
    return arrow::Buffer::FromString(std::move(text));
  }

 private:
  std::shared_ptr<void> converter_;
  std::string encoding_;
  std::string pending_;
  std::uint64_t decoded_ = 0;
};

}  // namespace

Result<std::shared_ptr<arrow::io::InputStream>> Unpacked(const InputFile& file,
                                                         const std::filesystem::path& path) {
  const Buffer head = SC_TRY(FromArrow(file->Read(kMagicBytes), path));
  SC_TRY(FromArrow(file->Seek(0), path));
  const arrow::Compression::type compression = CompressionOf(std::string_view(*head));
  if (compression == arrow::Compression::UNCOMPRESSED) return file;
  struct Owner {
    std::unique_ptr<arrow::util::Codec> codec;
    std::shared_ptr<arrow::io::InputStream> stream;
  };
  const auto owner = std::make_shared<Owner>();
  owner->codec = SC_TRY(FromArrow(arrow::util::Codec::Create(compression), path));
  owner->stream =
      SC_TRY(FromArrow(arrow::io::CompressedInputStream::Make(owner->codec.get(), file), path));
  return std::shared_ptr<arrow::io::InputStream>(owner, owner->stream.get());
}

TextBlock::TextBlock(std::size_t bytes)
    : memory_(std::make_unique_for_overwrite<char[]>(kRoomBefore + bytes + 1 + kReadableAfter)),
      text_(&memory_[kRoomBefore], bytes) {}

void TextBlock::Prepend(std::string_view start) {
  SC_CHECK(std::cmp_less_equal(start.size(), text_.data() - memory_.get()));
  text_ = {text_.data() - start.size(), text_.size() + start.size()};
  std::ranges::copy(start, text_.begin());
}

void TextBlock::EndLine() {
  constexpr char kCtrlZ = '\x1a';
  Shorten(text().find_last_not_of(kCtrlZ) + 1);
  if (text_.empty() || text_.back() == '\n' || text_.back() == '\r') return;
  text_ = {text_.data(), text_.size() + 1};
  text_.back() = '\n';
}

Result<std::unique_ptr<TextStream>> TextStream::Open(const std::filesystem::path& path,
                                                     const std::string& encoding) {
  auto stream = std::make_unique<TextStream>();
  stream->path_ = path;
  SC_TRY(stream->Rewind());
  const std::string mark = SC_TRY(FromArrow(stream->text_->Read(3), path))->ToString();
  SC_TRY(stream->Rewind());
  const bool is_utf16 = mark.starts_with("\xff\xfe") || mark.starts_with("\xfe\xff");
  if (is_utf16 || (!encoding.empty() && mark != kByteOrderMark)) {
    stream->text_ = std::make_shared<arrow::io::TransformInputStream>(
        stream->text_, SC_TRY(Decoder::For(is_utf16 ? "UTF-16" : encoding)));
  }
  return stream;
}

Status TextStream::Rewind() {
  file_ = SC_TRY(OpenInput(path_));
  file_bytes_ = SC_TRY(FromArrow(file_->GetSize(), path_));
  text_ = SC_TRY(Unpacked(file_, path_));
  return {};
}

Result<TextStream::Pending> TextStream::Take(std::size_t bytes) {
  if (text_ != file_) {
    TextBlock block(bytes);
    const auto wanted = static_cast<std::int64_t>(bytes);
    block.Shorten(SC_TRY(FromArrow(text_->Read(wanted, block.data()), path_)));
    has_ended_ = block.text().size() < bytes;
    file_position_ = file_->Tell().ValueOr(0);
    return [block = std::move(block)] mutable -> Result<TextBlock> { return std::move(block); };
  }
  const auto start = static_cast<std::int64_t>(file_position_);
  const auto size = static_cast<std::int64_t>(std::min(bytes, file_bytes_ - file_position_));
  file_position_ += size;
  has_ended_ = file_position_ == file_bytes_;
  return [file = file_, path = path_, start, size] -> Result<TextBlock> {
    TextBlock block(size);
    block.Shorten(SC_TRY(FromArrow(file->ReadAt(start, size, block.data()), path)));
    return block;
  };
}

}  // namespace shellcube::load
