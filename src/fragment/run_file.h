// The frame of a run file of either version: its directory, and the sections that are checked
// whole.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/column.h"
#include "base/error.h"
#include "fragment/bits.h"
#include "proto/run.pb.h"

namespace shellcube::fragment {

std::unexpected<Error> Damaged(std::string_view what);

// The members of a level, in the order of their paths.
struct Members {
  Column labels;
  WorkVector<std::uint32_t> of_prefix;  // The member that owns each prefix of the level's length.
};

// What it gives is from copies, on which the checksums were verified. It may throw as a WorkVector
// does. Thread-safety: any thread.
class RunFile {
 public:
  static Result<RunFile> Open(Bytes file);

  [[nodiscard]] bool is_old() const { return is_old_; }
  [[nodiscard]] const pb::RunDirectory& directory() const { return directory_; }
  [[nodiscard]] std::size_t rows() const { return *directory_.fragment_ends().rbegin(); }
  // All that comes before the directory. It isn't verified.
  [[nodiscard]] std::string_view body() const { return body_; }

  // Empty if there is no such section. It isn't verified.
  [[nodiscard]] std::string_view Stored(std::uint32_t section) const;
  [[nodiscard]] Status VerifySections() const;

  // It fails unless the section has so many.
  [[nodiscard]] Result<WorkVector<Word>> Words(std::uint32_t section, std::size_t count) const;
  [[nodiscard]] Result<Column> Unpack(const pb::PackedSection& packed) const;
  [[nodiscard]] Result<Members> MembersOf(const pb::RunLevel& level) const;

 private:
  [[nodiscard]] Status Check() const;
  [[nodiscard]] Status Verify(std::uint32_t section, std::string_view bytes) const;
  [[nodiscard]] Result<WorkVector<Word>> Copy(std::uint32_t section, std::size_t bytes) const;

  Bytes file_;
  std::string_view body_;
  bool is_old_ = false;
  pb::RunDirectory directory_;
};

}  // namespace shellcube::fragment
