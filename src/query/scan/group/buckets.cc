#include "query/scan/group/buckets.h"

#include <algorithm>

#include "query/expression/expression.h"
#include "query/expression/operators.h"
#include "query/expression/vector_kernels.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

// Vector kernels may touch this many elements past the end.
constexpr std::size_t kSlack = 64;

void AddHashesOf(Column column, int position, std::span<std::uint32_t> sums) {
  for (std::size_t row = 0; row < column.size(); ++row) {
    column.values[row] += column.nulls[row] * kHashedNull;
  }
  AddHashes(column.values.data(), position, sums);
}

// Buckets need only 16 bits of a hash, and the smaller table misses the cache less.
std::vector<std::uint16_t> HashesByCode(const pb::Expr& arg, const fragment::LevelView& level,
                                        int position) {
  Column labels = level.labels.ToColumn();
  for (std::size_t member = 0; arg.op() == pb::Expr::LOOKUP && member < labels.size(); ++member) {
    const Value value = LookUp(arg.map(), labels[member]);
    labels.values[member] = value.value_or(0);
    labels.nulls[member] = value ? 0 : 1;
  }
  std::vector<std::uint32_t> by_member(labels.size() + kSlack);
  AddHashesOf(labels, position, std::span(by_member).first(labels.size()));
  const std::size_t codes = std::size_t{1} << level.planes.bits;
  std::vector<std::uint32_t> by_code(codes + kSlack);
  fragment::Expand(by_member.data(), level.starts.words, codes, std::nullopt, by_code.data());
  return {by_code.begin(), by_code.end()};
}

}  // namespace

BucketReader::BucketReader(const pb::Expr& bucket, Source& source) : bucket_(&bucket) {
  for (int position = 0; position < bucket.args_size(); ++position) {
    const pb::Expr& arg = bucket.args(position);
    const RunColumn* column = source.Find(arg.op() == pb::Expr::LOOKUP ? arg.args(0) : arg);
    Argument& argument = arguments_.emplace_back();
    if (column == nullptr || !column->level) continue;
    argument = {.level = &*column->level, .hashes = HashesByCode(arg, *column->level, position)};
  }
}

Status BucketReader::Read(Selection& selection, std::uint32_t* out) const {
  const std::size_t rows = selection.size();
  if (arguments_.empty()) std::fill_n(out, rows, 0);
  auto* more = Take<std::uint32_t>(rows);
  for (int position = 0; const Argument& argument : arguments_) {
    std::uint32_t* hashes = position == 0 ? out : more;
    if (argument.level == nullptr) {
      std::fill_n(hashes, rows, 0);
      AddHashesOf(SC_TRY(EvaluateRows(bucket_->args(position), selection)), position,
                  {hashes, rows});
    } else {
      selection.ReadCodes(*argument.level, hashes, [&](std::span<std::uint32_t> codes) {
        const std::uint16_t* table = argument.hashes.data();
#pragma GCC unroll 8
        for (std::uint32_t& code : codes) code = table[code];
      });
    }
    if (position != 0 || arguments_.size() == 1) {
      AddAndMask(position == 0 ? nullptr : more, rows, bucket_->value() - 1, out);
    }
    ++position;
  }
  return {};
}

bool BucketFilter::Handles(const pb::Expr& condition) {
  return condition.op() == pb::Expr::IN_SET && condition.args(0).op() == pb::Expr::BUCKET;
}

BucketFilter::BucketFilter(const pb::Expr& condition, Source& source)
    : reader_(condition.args(0), source), passes_(condition.args(0).value()) {
  const auto& bounds = condition.set().bounds();
  for (int i = 0; i < bounds.size(); i += 2) {
    const std::int64_t last = std::min(bounds[i + 1], std::ssize(passes_) - 1);
    for (std::int64_t at = std::max<std::int64_t>(bounds[i], 0); at <= last; ++at) passes_[at] = 1;
  }
}

Status BucketFilter::Apply(const Block& block, Word* mask) const {
  Selection selection(block, mask);
  const std::size_t rows = selection.size();
  if (rows == 0) return {};
  auto* buckets = Take<std::uint32_t>(rows);
  SC_TRY(reader_.Read(selection, buckets));
  auto* flags = Take<std::uint8_t>(rows);
  const std::uint8_t* passes = passes_.data();
#pragma GCC unroll 4
  for (std::size_t row = 0; row < rows; ++row) flags[row] = passes[buckets[row]];
  Word* bits = Take<Word>(fragment::WordsFor(rows));
  FlagsToBits(flags, rows, bits);
  fragment::Deposit(bits, 0, mask, block.words, mask);
  return {};
}

}  // namespace shellcube::query::scan
