#include "load/file_list.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <arrow/util/uri.h>
#include <fnmatch.h>

#include <algorithm>
#include <format>
#include <map>
#include <set>

#include "load/column_names.h"
#include "load/input/input.h"
#include "load/input/s3.h"
#include "load/uncommitted_files.h"

namespace shellcube::load {
namespace {

namespace fs = std::filesystem;

// A table's root has `folder`, with an entry that matches `pattern` if there is one.
struct TableFormat {
  std::string_view name;
  const char* folder = nullptr;
  const char* pattern = nullptr;
};

constexpr TableFormat kTableFormats[] = {
    {.name = "a Delta Lake table", .folder = "_delta_log"},
    {.name = "an Apache Hudi table", .folder = ".hoodie"},
    {.name = "an Apache Iceberg table", .folder = "metadata", .pattern = "*.metadata.json*"},
    {.name = "an Apache Paimon table", .folder = "snapshot", .pattern = "snapshot-+([0-9])"},
    {.name = "a Lance table", .folder = "_versions", .pattern = "*.manifest"},
    {.name = "a Spark streaming table", .folder = "_spark_metadata"},
};

// These keep their logs elsewhere, so only the names of their own files and folders tell.
constexpr std::pair<std::string_view, const char*> kTableEntries[] = {
    {"a Hive ACID table", "?(delete_)delta_[0-9][0-9][0-9][0-9][0-9][0-9][0-9]_+([0-9_v])"},
    {"a Hive ACID table", "base_[0-9][0-9][0-9][0-9][0-9][0-9][0-9]?(_v+([0-9]))"},
    {"a DuckLake table", "ducklake-*-*-*-*-*.parquet"},
};

bool Matches(const fs::path& path, const char* pattern) {
  return fnmatch(pattern, path.filename().c_str(), FNM_EXTMATCH) == 0;
}

Result<PathKind> KindOf(const fs::path& path) { return StorageOf(path).KindOf(path); }

Result<std::vector<fs::path>> Children(const fs::path& folder) {
  return StorageOf(folder).Children(folder);
}

Result<bool> IsRootOf(const TableFormat& format, const fs::path& root) {
  const fs::path folder = root / format.folder / "";
  if (SC_TRY(KindOf(folder)) != PathKind::kFolder) return false;
  if (format.pattern == nullptr) return true;
  const std::vector<fs::path> entries = SC_TRY(Children(folder));
  return std::ranges::any_of(entries,
                             [&](const fs::path& entry) { return Matches(entry, format.pattern); });
}

std::unexpected<Error> RefuseTable(const fs::path& folder, std::string_view format) {
  return Fail(
      code::kUnsupported,
      std::format("{} holds {}, whose files may have rows that were deleted or never committed",
                  folder.string(), format),
      "Export its current rows to another folder as plain Parquet, and give that.");
}

// A file may have been named alone or by its partition, so every folder above it counts.
Status CheckOutsideTables(const fs::path& real, std::set<fs::path>& checked, Notes& notes) {
  for (fs::path path = real; IsS3(path) == IsS3(real) && checked.insert(path).second;
       path = path.parent_path()) {
    for (const auto& [name, pattern] : kTableEntries) {
      if (Matches(path, pattern)) return RefuseTable(path.parent_path(), name);
    }
    if (path == real) continue;
    for (const TableFormat& format : kTableFormats) {
      const Result<bool> is_root = IsRootOf(format, path);
      // Credentials for S3 are often for one prefix alone.
      if (!is_root && is_root.error().Is(code::kDenied)) {
        notes.Add(std::format("Could not look in {} for the log of a table, such as Delta Lake's.",
                              absl::Utf8SafeCEscape(path.string())));
        return {};
      }
      if (SC_TRY(is_root)) return RefuseTable(path, format.name);
    }
  }
  return {};
}

Status CheckTransactions(std::span<const fs::path> files) {
  std::map<fs::path, std::vector<fs::path>> by_folder;
  for (const fs::path& file : files) {
    if (NamesTransaction(file)) by_folder[file.parent_path()].push_back(file);
  }
  for (const auto& [folder, own] : by_folder) {
    SC_TRY(CheckCommitted(own, SC_TRY(Children(folder))));
  }
  return {};
}

// If that can't be told, reading it fails, with the cause.
bool IsFolder(const fs::path& path) { return KindOf(path) == PathKind::kFolder; }

bool IsPlainData(const fs::path& path) {
  const std::string name = path.filename();
  if (name.starts_with('.') || name.starts_with('_')) return false;
  if (name.ends_with("_$folder$")) return false;  // Hadoop's mark of a folder in S3.
  return IsFolder(path) || (!name.ends_with(".toml") && !name.ends_with(".md") &&
                            !absl::StartsWithIgnoreCase(name, "readme"));
}

// A hidden name is a partition's if it names a column, such as _year. With no table to say so, it
// must not stand beside other data, as one that was set aside does.
bool IsPartition(const fs::path& path, bool is_beside_data, const ColumnNames* names) {
  const std::string name = path.filename();
  const std::size_t equals = name.find('=');
  if (equals == std::string::npos || !IsFolder(path)) return false;
  if (names != nullptr) return names->Has(arrow::util::UriUnescape(name.substr(0, equals)));
  return name.starts_with('_') && !is_beside_data;
}

Status AddFiles(const fs::path& path, const ColumnNames* names, std::vector<fs::path>& files,
                Notes& notes) {
  const PathKind kind = SC_TRY(KindOf(path));
  if (kind == PathKind::kFile) {
    files.push_back(path);
    return {};
  }
  if (kind == PathKind::kMissing) {
    return Fail(code::kIo, std::format("cannot read {}: No such file or directory", path.string()),
                IsS3(path) ? "Name whole objects or folders: patterns are not expanded." : "");
  }
  if (kind == PathKind::kOther) {
    return Fail(code::kInvalid, std::format("{} is not a regular file", path.string()),
                "Save it to a file first: a batch is known by its files' bytes.");
  }
  const std::vector<fs::path> children = SC_TRY(Children(path));
  SC_TRY(CheckFolderIsFinished(children));
  const bool has_data = std::ranges::any_of(children, IsPlainData);
  for (const fs::path& child : children) {
    if (IsPlainData(child) || IsPartition(child, has_data, names)) {
      SC_TRY(AddFiles(child, names, files, notes));
    } else {
      notes.Add(std::format("Skipped {}. If it holds facts, name it as an argument.",
                            absl::Utf8SafeCEscape(child.string())));
    }
  }
  return {};
}

}  // namespace

Result<std::vector<fs::path>> ListFiles(std::span<const fs::path> paths,
                                        const pb::TableSchema* schema, Notes& notes,
                                        bool may_repeat) {
  const ColumnNames names(schema);
  std::vector<fs::path> files;
  for (const fs::path& path : paths) {
    const std::size_t before = files.size();
    SC_TRY(AddFiles(path, schema != nullptr ? &names : nullptr, files, notes));
    if (files.size() == before) {
      return Fail(code::kNotFound, std::format("the folder {} has no data files", path.string()));
    }
  }
  std::vector<fs::path> real;
  std::set<fs::path> checked;
  for (const fs::path& file : files) {
    SC_TRY(CheckOutsideTables(real.emplace_back(StorageOf(file).RealPath(file)), checked, notes));
  }
  SC_TRY(CheckTransactions(real));
  if (may_repeat) return files;
  std::ranges::sort(real);
  if (const auto twice = std::ranges::adjacent_find(real); twice != real.end()) {
    return Fail(code::kInvalid, std::format("{} is named twice", twice->string()),
                "Name it once, or its facts would count double.");
  }
  return files;
}

}  // namespace shellcube::load
