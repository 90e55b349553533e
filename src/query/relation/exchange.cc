#include "query/relation/exchange.h"

#include "query/relation/kernels.h"
#include "query/relation/supplied_rows.h"
#include "query/scan/kernels.h"
#include "query/scan/scratch.h"

namespace shellcube::query::relation {
namespace {

using pb::Expr;
using pb::Step;

// Each row's new entity, and the rows that the exchange's slices have.
using Dealt = std::pair<Array<std::int64_t>, Indexes>;

Result<Dealt> ByKeys(const Step::Exchange& exchange, const Rows& rows, const Scope& scope) {
  std::vector<Field> keys;
  for (const Expr& key : exchange.keys())
    keys.push_back(WithOneZero(SC_TRY(scope.Evaluate(key, rows)), key.is_double()));
  const Array<std::int64_t> hashes(rows.size());
  Indexes kept(rows.size());
  std::size_t count = 0;
  for (std::size_t first = 0; first < rows.size(); first += scan::kBlockRows) {
    const scan::ScratchFrame frame;
    const std::size_t some = std::min(scan::kBlockRows, rows.size() - first);
    std::vector<Vector> parts;
    for (const Field& key : keys) parts.push_back({.values = &key.values[first]});
    count += ListRows(HashRows(exchange, parts, some, &hashes[first]), some, first, &kept[count]);
  }
  kept.Shrink(count);
  return Dealt(hashes, kept);
}

Result<Dealt> ByEntities(const StepPlan& step, const Rows& rows, const Scope& scope) {
  const Step::Exchange& exchange = step.message->exchange();
  const Field key = exchange.keys().empty() ? Field{Take(scope.Seeds(step), rows.owners)}
                                            : SC_TRY(scope.Evaluate(exchange.keys(0), rows));
  const Array<std::int64_t> ids(rows.size());
  for (std::size_t row = 0; row < rows.size(); ++row)
    ids[row] = key.IsNull(row) ? kNullEntity : key.values[row];
  const std::uint32_t bits = exchange.slice_bits();
  const std::uint32_t first = exchange.first_slice();
  const std::uint32_t slices = exchange.end_slice() - first;
  return Dealt(ids, Where(rows.size(), [&](std::uint32_t row) {
                 return SliceOfOwner(ids[row], true, bits) - first < slices;
               }));
}

}  // namespace

bool HasExchange(const pb::Cuboid& cuboid) {
  return std::ranges::any_of(cuboid.steps(), &Step::has_exchange);
}

const Step::Exchange* SentExchange(const pb::Cuboid& cuboid) {
  const auto found = std::ranges::find_if(
      cuboid.steps(), [](const Step& step) { return step.exchange().is_sent(); });
  return found != cuboid.steps().end() ? &found->exchange() : nullptr;
}

std::vector<std::size_t> SentKeys(const Step::Exchange& exchange, const std::vector<bool>& sent) {
  std::vector<std::size_t> positions;
  for (const Expr& key : exchange.keys()) {
    if (exchange.to_entities() || key.op() != Expr::COLUMN || key.is_double() || !sent[key.value()])
      return {};
    positions.push_back(key.value());
  }
  return positions;
}

std::unexpected<Error> MalformedExchange() {
  return Fail(code::kProtocol, "a cuboid's steps can't be exchanged as asked");
}

std::unexpected<Error> MoreThanPlanned() {
  return Fail(kMoreThanPlanned, "an exchange has more rows than were planned");
}

const Word* HashRows(const Step::Exchange& exchange, std::span<const Vector> keys, std::size_t rows,
                     std::int64_t* hashes) {
  HashKeys(keys, rows, hashes);
  const std::size_t words = fragment::WordsFor(rows);
  Word* taken = scan::Take<Word>(words);
  std::fill_n(taken, words, 0);
  const std::int64_t width = std::int64_t{1} << (32 - exchange.slice_bits());
  scan::MarkWithin(
      hashes, rows,
      {.low = exchange.first_slice() * width, .high = (exchange.end_slice() * width) - 1}, taken);
  return taken;
}

Result<Rows> RunExchange(const StepPlan& step, Scope& scope) {
  const Step::Exchange& exchange = step.message->exchange();
  if (!exchange.is_sent()) return MalformedExchange();
  Rows rows = SC_TRY(scope.Run(step.input(0)));
  const auto [owners, kept] = SC_TRY(exchange.to_entities() ? ByEntities(step, rows, scope)
                                                            : ByKeys(exchange, rows, scope));
  rows.columns.resize(step.input_width);
  rows.columns.push_back({owners});
  return Take(rows, kept.size() == rows.size() ? Indexes() : kept, step.needed);
}

}  // namespace shellcube::query::relation
