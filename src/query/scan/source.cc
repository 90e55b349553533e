#include "query/scan/source.h"

#include <algorithm>
#include <ranges>

#include "base/memory_account.h"
#include "base/work.h"
#include "query/scan/values.h"

namespace shellcube::query::scan {
namespace {

constexpr std::size_t kWordsAStoredBlock = fragment::kBlockRows / 64;
// Each holds one unpacked block, so together they take 8 MiB at most.
constexpr std::size_t kMostBuffers = 256;

// Requires: they ascend.
std::size_t CountBelow(std::span<const std::uint32_t> numbers, std::uint32_t limit) {
  std::size_t count = 0;
  for (const std::size_t step : {16, 4, 1}) {
    while (count + step <= numbers.size() && numbers[count + step - 1] < limit) count += step;
  }
  return count;
}

// At least those words of one stored block. Requires: there are some, and they ascend.
Word WordsAmong(std::span<const std::uint32_t> numbers) {
  const std::size_t span = numbers.back() - numbers.front() + 1;
  if (8 * numbers.size() >= 7 * span) {
    return ~Word{0} >> (64 - span) << (numbers.front() % kWordsAStoredBlock);
  }
  Word words = 0;
  for (const std::uint32_t number : numbers) words |= Word{1} << (number % kWordsAStoredBlock);
  return words;
}

// Gives the parts' codes one range, of which each part has its own stretch.
void JoinLabels(SliceColumn& column) {
  std::uint32_t size = 1;
  for (SliceColumn::InPart& part : column.parts) {
    if (!part.level) continue;
    part.code_offset = size - 1;
    size += part.level->labels.size - 1;
  }
  const auto labels = MakeWorkArray<std::int64_t>(size);
  labels[0] = 0;
  for (const SliceColumn::InPart& part : column.parts) {
    if (!part.level || part.level->labels.size == 1) continue;
    std::copy_n(&part.level->labels.values[1], part.level->labels.size - 1,
                &labels[part.code_offset + 1]);
  }
  column.labels = {.values = labels, .size = size};
  column.codebook = fragment::kNoCodebook;
}

}  // namespace

Source::Source(const Entities& entities, ScanStats& stats, bool is_of_entities)
    : entities(entities),
      stats(stats),
      is_of_entities(is_of_entities),
      is_excluded_(entities.slice.parts().size(), is_of_entities) {
  if (is_of_entities) {
    pieces_.emplace_back();
    return;
  }
  for (const auto& [number, part] : std::views::enumerate(entities.slice.parts())) {
    for (std::size_t fragment = 0; fragment < part.fragments.size(); ++fragment) {
      pieces_.emplace_back(number, fragment);
    }
  }
}

void Source::Foresee(std::span<const ColumnId> columns) const {
  for (const auto& [part, is_excluded] : std::views::zip(entities.slice.parts(), is_excluded_)) {
    if (part.run && !is_excluded) part.run->Foresee(columns);
  }
}

SliceColumn& Source::Get(ColumnId id) {
  SliceColumn& column = columns_[id];
  column.id = id;
  column.parts.resize(is_excluded_.size());
  return column;
}

bool Source::MakeRoomFor(ColumnId level) const {
  constexpr std::size_t kMemoryShare = 16;
  // Few passes have so many, and asking each run takes time.
  constexpr std::size_t kFewColumns = 8;
  if (columns_.size() <= kFewColumns) return true;
  std::size_t bytes = 0;
  for (const Slice::Part& part : entities.slice.parts()) bytes += part.run->LevelBytes(level);
  if (level_bytes_ + bytes > memory::Limit() / kMemoryShare) return false;
  level_bytes_ += bytes;
  return true;
}

const SliceColumn::InPart& Source::View(SliceColumn& column, std::size_t part) const {
  SliceColumn::InPart& own = column.parts[part];
  if (own.is_viewed) return own;
  if (const fragment::Run* run = entities.slice.parts()[part].run.get()) {
    const auto or_stop = [](auto view) {
      if (!view) throw Work::Stopped(std::move(view).error());
      return *std::move(view);
    };
    if (!column.is_deferred) column.is_deferred = !MakeRoomFor(column.id);
    if (*column.is_deferred) {
      own.measure = or_stop(run->LevelAsMeasure(column.id));
    } else {
      own.level = or_stop(run->Level(column.id));
    }
    if (!own.level && !own.measure) own.measure = run->Measure(column.id);
  } else {
    own.measure = entities.slice.Computed(column.id);
  }
  own.is_viewed = true;
  return own;
}

SliceColumn* Source::Find(const pb::Expr& expr) {
  const auto id = static_cast<ColumnId>(expr.value());
  if (expr.op() != pb::Expr::COLUMN || id == kEntityColumn) return nullptr;
  SliceColumn& column = Get(id);
  if (!column.is_summed_up) SumUp(column);
  return &column;
}

void Source::SumUp(SliceColumn& column) const {
  bool is_alike = true;
  for (std::size_t part = 0; part < column.parts.size(); ++part) {
    if (is_excluded_[part]) continue;
    const SliceColumn::InPart& own = View(column, part);
    if (const auto& level = own.level) {
      const auto codebook =
          level->codebook != nullptr ? level->codebook->id() : fragment::kNoCodebook;
      is_alike &= !column.is_level || (level->codebook != nullptr && codebook == column.codebook);
      column.is_level = true;
      column.codebook = codebook;
      if (level->labels.size > column.labels.size) column.labels = level->labels;
    }
    column.is_measure |= own.measure.has_value();
    column.has_nulls |= !own.measure || own.measure->has_nulls;
    if (!own.measure || own.measure->low > own.measure->high) continue;
    const Bounds bounds{.low = own.measure->low, .high = own.measure->high};
    const Bounds before = column.stored_bounds.value_or(bounds);
    is_alike &= !column.stored_bounds || own.measure->divisor == column.divisor;
    column.divisor = own.measure->divisor;
    column.stored_bounds = {std::min(bounds.low, before.low), std::max(bounds.high, before.high)};
  }
  if (!is_alike) {
    if (column.is_level) JoinLabels(column);
    column.divisor = 0;
    column.stored_bounds.reset();
  }
  column.is_summed_up = true;
}

const void* Source::ByEntity(SliceColumn& column, std::size_t part) const {
  SliceColumn::InPart& own = column.parts[part];
  if (!own.by_entity) {
    own.by_entity = own.level->Open(0);
    stats.bytes_read += own.level->width * entities.size();
  }
  return own.by_entity->whole();
}

const fragment::ColumnView* Source::RowsOf(const SliceColumn& column, std::size_t part) {
  if (&column == &places_) {
    if (place_views_.empty()) place_views_.resize(is_excluded_.size());
    std::optional<fragment::ColumnView>& own = place_views_[part];
    if (!own) own = entities.slice.parts()[part].Places();
    return &*own;
  }
  const SliceColumn::InPart& own = column.parts[part];
  if (own.level) return own.level->is_by_entity ? nullptr : &*own.level;
  return own.measure ? &*own.measure : nullptr;
}

fragment::BlockReader& Source::ReaderOf(SliceColumn& column, const fragment::ColumnView& view,
                                        std::size_t piece) {
  if (column.readers.empty()) column.readers.resize(pieces_.size());
  std::optional<fragment::BlockReader>& reader = column.readers[piece];
  if (!reader) {
    reader = view.Open(pieces_[piece].fragment);
    buffers_ += reader->whole() == nullptr ? 1 : 0;
  }
  return *reader;
}

void Source::Fetch(SliceColumn& column, const Block& block,
                   void (*fetch)(const fragment::ChosenLines&)) {
  const bool are_few = block.chosen_ends[block.strips.size() - 1] < FewRowsAWord() * block.words;
  for (const Strip& strip : block.strips) {
    const fragment::ColumnView* view = RowsOf(column, pieces_[strip.piece].part);
    const void* data = view == nullptr ? nullptr : ReaderOf(column, *view, strip.piece).whole();
    if (data == nullptr) continue;
    fetch({.data = data,
           .width = view->width,
           .words = block.numbers + strip.begin,
           .masks = are_few ? block.chosen + strip.begin : nullptr,
           .size = strip.end - strip.begin});
  }
}

void Source::BeginBlock(const Block& block) {
  fragment::ForgetFetches();
  if (block.next == nullptr) return;
  for (SliceColumn* column : fetched_) Fetch(*column, *block.next, fragment::FetchLater);
}

void Source::Read(SliceColumn& column, const Block& block, const Strip& strip, const Word* masks,
                  UseWords use) {
  if (block.chosen != nullptr && !std::exchange(column.is_fetched, true)) {
    fetched_.push_back(&column);
    Fetch(column, block, fragment::FetchNow);
    if (block.next != nullptr) Fetch(column, *block.next, fragment::FetchLater);
  }
  const fragment::ColumnView& view = *RowsOf(column, pieces_[strip.piece].part);
  fragment::BlockReader* reader = &ReaderOf(column, view, strip.piece);
  stats.bytes_read += 64 * view.width * (strip.end - strip.begin);
  const auto show = [&](const void* data, std::uint32_t first_word, std::size_t begin,
                        std::size_t end) {
    use({.data = data,
         .width = view.width,
         .first_word = first_word,
         .words = block.numbers + begin,
         .tiles = block.tiles + begin,
         .size = end - begin},
        begin);
  };
  if (reader->whole() != nullptr) return show(reader->whole(), 0, strip.begin, strip.end);
  for (std::size_t begin = strip.begin, end = begin; begin < strip.end; begin = end) {
    const std::uint32_t stored = block.numbers[begin] / kWordsAStoredBlock;
    const std::span rest(block.numbers + begin, block.numbers + strip.end);
    const std::span own = rest.first(CountBelow(rest, (stored + 1) * kWordsAStoredBlock));
    end = begin + own.size();
    if (std::none_of(masks + begin, masks + end, std::identity())) continue;
    show(reader->Read(stored, WordsAmong(own)), stored * kWordsAStoredBlock, begin, end);
  }
}

void Source::Trim() {
  if (buffers_ <= kMostBuffers) return;
  buffers_ = 0;
  for (auto& [id, column] : columns_) {
    for (std::optional<fragment::BlockReader>& reader : column.readers) {
      if (reader && reader->whole() == nullptr) reader.reset();
    }
  }
}

const WorkVector<Word>* Source::Passing(const pb::Expr& condition) {
  const auto [found, is_new] = passing_.try_emplace(&condition);
  if (is_new) found->second = PassingIfSafe(condition, entities);
  return found->second ? &*found->second : nullptr;
}

}  // namespace shellcube::query::scan
