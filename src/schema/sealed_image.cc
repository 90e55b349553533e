#include "schema/sealed_image.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/work.h"

namespace shellcube::schema {
namespace {

constexpr std::size_t kBlockBytes = 128;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

std::size_t BlocksIn(std::size_t image_bytes) {
  return (std::max(image_bytes, kWordBytes) - kWordBytes) / (kBlockBytes + kWordBytes);
}

std::size_t ChecksumAt(std::size_t blocks, std::size_t block) {
  return (blocks * kBlockBytes) + (block * kWordBytes);
}

std::uint64_t LoadWord(const char* at) {
  std::uint64_t word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

void StoreWord(char* at, std::uint64_t word) { std::memcpy(at, &word, sizeof word); }

// So that a block and its checksum fail in another place, or in another image.
std::uint64_t SaltOf(std::uint64_t sum, std::size_t block) { return Mix(sum + block); }

}  // namespace

std::size_t SealedImage::BytesFor(std::size_t body_bytes) {
  const std::size_t blocks = (body_bytes + kBlockBytes - 1) / kBlockBytes;
  return ChecksumAt(blocks, blocks) + kWordBytes;
}

void SealedImage::Seal(std::span<char> image) {
  const std::size_t blocks = BlocksIn(image.size());
  std::uint64_t sum = 0;
  for (std::size_t block = 0; block < blocks; ++block) {
    const std::uint64_t checksum = Checksum({&image[block * kBlockBytes], kBlockBytes});
    StoreWord(&image[ChecksumAt(blocks, block)], checksum);
    sum += checksum;
  }
  for (std::size_t block = 0; block < blocks; ++block) {
    char* const checksum = &image[ChecksumAt(blocks, block)];
    StoreWord(checksum, LoadWord(checksum) + SaltOf(sum, block));
  }
  StoreWord(&image[ChecksumAt(blocks, blocks)], sum);
}

SealedImage::SealedImage(Bytes image, OnDamage on_damage)
    : image_(std::move(image)),
      on_damage_(std::move(on_damage)),
      blocks_(BlocksIn(image_.view.size())),
      sum_(blocks_ == 0 ? 0 : LoadWord(&image_.view[ChecksumAt(blocks_, blocks_)])) {}

std::size_t SealedImage::body_bytes() const { return blocks_ * kBlockBytes; }

void SealedImage::Read(std::size_t offset, std::span<char> out) const {
  Require(offset <= body_bytes() && out.size() <= body_bytes() - offset);
  std::size_t skip = offset % kBlockBytes;
  for (std::size_t block = offset / kBlockBytes; !out.empty(); ++block) {
    const std::uint64_t expected = LoadWord(&image_.view[ChecksumAt(blocks_, block)]);
    std::array<char, kBlockBytes> copy;  // NOLINT(*-member-init)
    std::memcpy(copy.data(), &image_.view[block * kBlockBytes], kBlockBytes);
    Require(Checksum({copy.data(), kBlockBytes}) + SaltOf(sum_, block) == expected);
    const std::size_t bytes = std::min(out.size(), kBlockBytes - skip);
    std::memcpy(out.data(), &copy[std::exchange(skip, 0)], bytes);
    out = out.subspan(bytes);
  }
}

void SealedImage::Require(bool is_sound) const {
  if (is_sound) return;
  const Error error =
      Fail(code::kCorrupt, "the gateway's copy of a table's labels is damaged",
           "It is being made again. Repeat the transaction, and check the gateway's disk.")
          .error();
  if (on_damage_) on_damage_(error);
  throw Work::Stopped(error);
}

}  // namespace shellcube::schema
