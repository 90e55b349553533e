#include "load/uncommitted_files.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>
#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>

#include <algorithm>
#include <format>
#include <nlohmann/json.hpp>
#include <regex>

#include "load/arrow_result.h"
#include "load/input/input.h"

namespace shellcube::load {
namespace {

namespace fs = std::filesystem;
using Names = absl::flat_hash_set<std::string>;

// Hadoop, Spark and Hive move files out of these one by one, and remove them at the end.
constexpr std::string_view kWorkFolders[] = {"_temporary", "__magic", ".spark-staging-",
                                             ".hive-staging"};
constexpr std::string_view kEndingsOfCopies[] = {
    ".tmp",       ".temp", ".part", ".partial", ".filepart", ".crdownload",
    "._COPYING_", ".bak",  ".old",  ".orig",    ".download", "~"};

// The name of the file that a browser, a file manager or an office program would have copied or
// locked under this name. Empty if there is none.
std::string OriginalOf(const std::string& name) {
  static const std::regex kSuffixed(
      R"((.+?)(?: ?\(\d+\)|(?: - | |-)copy(?: ?\(?\d+\)?)?| \([^()]*copy[^()]*\))(\..+))",
      std::regex::icase);
  for (const std::string_view prefix : {"Copy of ", "~$"}) {
    if (name.starts_with(prefix)) return name.substr(prefix.size());
  }
  std::smatch match;
  const bool may_match = name.contains('(') || absl::StrContainsIgnoreCase(name, "copy");
  return may_match && std::regex_match(name, match, kSuffixed) ? match.str(1) + match.str(2) : "";
}

// The same for a.csv, a.csv.gz and a.parquet, as unpacking or converting a file leaves them.
std::string WithoutFormat(std::string_view name) {
  const auto take = [&](std::initializer_list<std::string_view> endings) {
    const auto* ending = std::ranges::find_if(
        endings, [&](std::string_view one) { return absl::EndsWithIgnoreCase(name, one); });
    if (ending != endings.end()) name.remove_suffix(ending->size());
    return ending != endings.end();
  };
  bool has_format = false;
  for (std::size_t before = 0; before != name.size();) {
    before = name.size();
    take({".gz", ".gzip", ".zst", ".zstd", ".bz2", ".bzip2", ".lz4", ".snappy", ".brotli"});
    has_format |=
        take({".csv", ".tsv", ".psv", ".tab", ".txt", ".parquet", ".parq", ".pqt", ".pq"});
  }
  return std::string(name) + (has_format ? "/" : "");
}

// Of a name such as part-00000-tid-7001-0b5e7d1c-c000.parquet. Empty if there is none.
std::string TransactionOf(const std::string& name) {
  constexpr std::string_view kKey = "-tid-";
  const std::size_t key = name.find(kKey);
  if (key == std::string::npos) return "";
  const std::size_t start = key + kKey.size();
  return name.substr(start, name.find_first_not_of("0123456789", start) - start);
}

Status ReadCommit(const fs::path& mark, Names& added, Names& removed) {
  const InputFile file = SC_TRY(OpenInput(mark));
  const std::int64_t bytes = SC_TRY(FromArrow(file->GetSize(), mark));
  const std::string text = SC_TRY(FromArrow(file->Read(bytes), mark))->ToString();
  try {
    const auto commit = nlohmann::json::parse(text);
    for (const auto& name : commit.at("added")) added.insert(name.get<std::string>());
    for (const auto& name : commit.at("removed")) removed.insert(name.get<std::string>());
  } catch (const nlohmann::json::exception&) {
    return Fail(code::kBadData,
                std::format("{} doesn't say which files its job committed", mark.string()),
                "Wait for the job to end, or export the rows again to an empty folder.");
  }
  return {};
}

Names NamesOf(std::span<const fs::path> paths) {
  Names names;
  for (const fs::path& path : paths) names.insert(path.filename().string());
  return names;
}

}  // namespace

Status CheckFolderIsFinished(std::span<const fs::path> children) {
  const Names present = NamesOf(children);
  absl::flat_hash_map<std::string, std::string> by_stem;
  const bool has_succeeded = present.contains("_SUCCESS");
  for (const fs::path& child : children) {
    const std::string name = child.filename();
    const auto begins = [&](std::string_view start) { return name.starts_with(start); };
    if (!has_succeeded && std::ranges::any_of(kWorkFolders, begins)) {
      return Fail(
          code::kBadData,
          std::format("{} shows that a job is still writing there, or has failed", child.string()),
          "Wait for the job to end or, if the other files are complete, remove that.");
    }
    const auto ends = [&](std::string_view ending) {
      return absl::EndsWithIgnoreCase(name, ending);
    };
    if (begins(".") || begins("_") || name.contains('=')) continue;
    const auto [namesake, is_first] = by_stem.try_emplace(WithoutFormat(name), name);
    if (const std::string original = is_first ? OriginalOf(name) : namesake->second;
        present.contains(original)) {
      return Fail(code::kBadData,
                  std::format("{} is named like a copy of {}", child.string(), original),
                  "Remove one or, if both hold facts, name the files as arguments.");
    }
    if (std::ranges::any_of(kEndingsOfCopies, ends)) {
      return Fail(
          code::kBadData,
          std::format("{} is named like an unfinished file or a backup copy", child.string()),
          "Remove it or, if it holds facts, rename it.");
    }
  }
  return {};
}

Status CheckCommitted(std::span<const fs::path> files, std::span<const fs::path> children) {
  Names added;
  Names removed;
  for (const fs::path& child : children) {
    if (child.filename().string().starts_with("_committed_"))
      SC_TRY(ReadCommit(child, added, removed));
  }
  const Names present = NamesOf(children);
  for (const fs::path& file : files) {
    const std::string name = file.filename();
    const std::string id = TransactionOf(name);
    // Old marks are cleared away, after the files that they rule out.
    const bool is_marked =
        present.contains("_started_" + id) || present.contains("_committed_" + id);
    if (!removed.contains(name) && (!is_marked || added.contains(name))) continue;
    return Fail(code::kBadData,
                std::format("the marks that Databricks left beside {} show that it was {}",
                            file.string(), removed.contains(name) ? "replaced" : "never committed"),
                "Wait for its job to end, or remove such files with VACUUM.");
  }
  return {};
}

bool NamesTransaction(const fs::path& file) { return !TransactionOf(file.filename()).empty(); }

}  // namespace shellcube::load
