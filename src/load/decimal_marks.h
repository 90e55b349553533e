// Finds a column in which 2.500 was taken for two and a half, though another value has a decimal
// comma.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <span>
#include <string>

#include "load/source.h"

namespace shellcube::load {

// It judges by all the files together, since one export may be cut into many.
// Thread-safety: any number of threads may call Read at once.
class DecimalMarks {
 public:
  // `used` are the codes of the entries that were converted.
  void Read(const Source& source, const pb::ColumnSchema& column, const CellType& type,
            const Cells& cells, std::span<const std::uint32_t> used);

  // Requires: every Read has returned.
  [[nodiscard]] Status Judge() const;

 private:
  // Each is a value and its file, or empty.
  struct Examples {
    std::string unproven;
    std::string comma;
  };

  std::mutex mutex_;
  std::map<std::string, Examples> columns_;
  // Of all Parquet's strings. A CSV file's other columns were asked before it was read.
  Examples parquet_;
};

}  // namespace shellcube::load
