#include "fragment/run_file.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <format>
#include <functional>

#include "base/paging.h"
#include "fragment/hierarchy_codes.h"
#include "fragment/packed.h"
#include "fragment/run_format.h"

namespace shellcube::fragment {

std::unexpected<Error> Damaged(std::string_view what) {
  return Fail(code::kCorrupt, std::format("a run file is damaged: {}", what),
              "Another copy will replace it.");
}

Result<RunFile> RunFile::Open(Bytes file) {
  const std::string_view all = file.view;
  constexpr std::size_t kFraming = kRunMagic.size() + sizeof(RunTrailer);
  RunFile run;
  run.is_old_ = all.starts_with(kOldRunMagic);
  if (all.size() < kFraming || !(run.is_old_ || all.starts_with(kRunMagic))) {
    return Damaged("it doesn't begin as a run of a known version does");
  }
  RunTrailer trailer;
  std::memcpy(&trailer, all.data() + all.size() - sizeof trailer, sizeof trailer);
  if (trailer.directory_bytes > all.size() - kFraming) return Damaged("its trailer is wrong");
  const std::size_t offset = all.size() - sizeof trailer - trailer.directory_bytes;
  WillRead(all.substr(offset));
  const std::string directory(all.substr(offset, trailer.directory_bytes));
  if (Checksum(directory) != trailer.directory_checksum ||
      !run.directory_.ParseFromString(directory)) {
    return Damaged(std::format("its directory at byte {} fails its checksum", offset));
  }
  run.body_ = all.substr(0, offset);
  run.file_ = std::move(file);
  SC_TRY(run.Check());
  return run;
}

Status RunFile::Check() const {
  const int sections = directory_.section_offsets_size();
  const auto& ends = directory_.fragment_ends();
  if (directory_.section_bytes_size() != sections ||
      directory_.section_checksums_size() != sections || ends.empty() || ends[0] == 0 ||
      rows() > kMaxRunRows ||
      std::ranges::adjacent_find(ends, std::greater_equal()) != ends.end() ||
      is_old_ != directory_.tile_ends().empty()) {
    return Damaged("its directory contradicts itself");
  }
  for (int section = 0; section < sections; ++section) {
    if (directory_.section_offsets(section) > body_.size() ||
        directory_.section_bytes(section) > body_.size() - directory_.section_offsets(section)) {
      return Damaged(std::format("section {} is out of bounds", section));
    }
  }
  for (const pb::RunDimension& dimension : directory_.dimensions()) {
    if (dimension.levels().empty()) return Damaged("a dimension has no level");
    const std::uint32_t bits = dimension.levels().rbegin()->bits();
    if (!std::ranges::is_sorted(dimension.levels(), {}, &pb::RunLevel::bits) ||
        bits > kMaxCodeBits || dimension.common_code() >> bits != 0) {
      return Damaged("a code is too long");
    }
  }
  for (const pb::RunMeasure& measure : directory_.measures()) {
    if (measure.decimals() >= kPowersOfTen.size() || measure.bits() > 64) {
      return Damaged("a measure's scale is wrong");
    }
  }
  return {};
}

std::string_view RunFile::Stored(std::uint32_t section) const {
  if (std::cmp_greater_equal(section, directory_.section_bytes_size())) return {};
  const auto index = static_cast<int>(section);
  return body_.substr(directory_.section_offsets(index), directory_.section_bytes(index));
}

Status RunFile::Verify(std::uint32_t section, std::string_view bytes) const {
  const auto index = static_cast<int>(section);
  if (Checksum(bytes) == directory_.section_checksums(index)) return {};
  return Damaged(
      std::format("the section at byte {} fails its checksum", directory_.section_offsets(index)));
}

Status RunFile::VerifySections() const {
  for (int section = 0; section < directory_.section_bytes_size(); ++section) {
    SC_TRY(Verify(section, Stored(section)));
  }
  return {};
}

// A spare word follows, since packed integers are read a word at a time.
Result<WorkVector<Word>> RunFile::Copy(std::uint32_t section, std::size_t bytes) const {
  const std::string_view stored = Stored(section);
  if (stored.data() == nullptr || stored.size() != bytes) {
    return Damaged(std::format("section {} has the wrong size", section));
  }
  WillRead(stored);
  WorkVector<Word> copy(WordsFor(8 * bytes) + 1);
  std::memcpy(copy.data(), stored.data(), bytes);
  SC_TRY(Verify(section, {reinterpret_cast<const char*>(copy.data()), bytes}));
  return copy;
}

Result<WorkVector<Word>> RunFile::Words(std::uint32_t section, std::size_t count) const {
  WorkVector<Word> words = SC_TRY(Copy(section, sizeof(Word) * count));
  words.pop_back();
  return words;
}

Result<Column> RunFile::Unpack(const pb::PackedSection& packed) const {
  Packing packing{.base = packed.base(), .width = packed.width()};
  if (packed.has_null_value()) packing.null_value = packed.null_value();
  if (!packing.IsValid() || packed.count() > 2 * kMaxRunRows) return Damaged("a width is wrong");
  const WorkVector<Word> copy = SC_TRY(Copy(packed.section(), packing.BytesFor(packed.count())));
  return PackedInts{.data = reinterpret_cast<const char*>(copy.data()),
                    .count = packed.count(),
                    .packing = packing}
      .ToColumn();
}

Result<Members> RunFile::MembersOf(const pb::RunLevel& level) const {
  const std::size_t prefixes = 1UZ << level.bits();
  const WorkVector<Word> starts = SC_TRY(Words(level.starts(), WordsFor(prefixes)));
  Members members{.labels = SC_TRY(Unpack(level.labels())),
                  .of_prefix = WorkVector<std::uint32_t>(prefixes)};
  std::uint32_t count = 0;
  for (std::size_t prefix = 0; prefix < prefixes; ++prefix) {
    count += TestBit(starts.data(), prefix) ? 1 : 0;
    members.of_prefix[prefix] = count - 1;
  }
  if (!TestBit(starts.data(), 0) || count != members.labels.size()) {
    return Damaged("a level is incomplete");
  }
  return members;
}

}  // namespace shellcube::fragment
