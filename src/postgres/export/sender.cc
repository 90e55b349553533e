#include "postgres/export/sender.h"

#include "postgres/compile/pieces.h"

extern "C" {
#include <libpq/libpq.h>
#include <libpq/pqformat.h>
#include <libpq/protocol.h>
}

namespace shellcube::postgres {
namespace {

using export_stream::Message;

// The client holds a row group for each connection, at about 5 bytes a value. This is 126,000 rows
// of 380 columns: smaller groups would compress worse, and fill the file's footer.
constexpr std::size_t kGroupValues = 48'000'000;
constexpr std::size_t kGroupRows = 1 << 20;
constexpr std::size_t kGroupLabelBytes = 32 << 20;
// Enough to spread the cost of a message's columns, and few enough that labels stay near that
// bound.
constexpr std::size_t kMessageRows = 8192;

std::size_t RowsInMessage(std::size_t columns) {
  return std::min<std::size_t>(kMessageRows, PieceRows(static_cast<std::int64_t>(columns)));
}

}  // namespace

void ExportSender::Describe(TupleDesc columns) {
  if (columns->natts == 0)
    Raise(ERRCODE_FEATURE_NOT_SUPPORTED, "an export needs at least one column");
  for (int i = 0; i < columns->natts; ++i) {
    const export_stream::Field& field = columns_.emplace_back(*TupleDescAttr(columns, i)).field();
    if (std::ranges::contains(header_.fields, field.name, &export_stream::Field::name)) {
      Raise(ERRCODE_DUPLICATE_COLUMN,
            psprintf("the export has two columns named \"%s\"", field.name.c_str()),
            "Rename one with AS.");
    }
    header_.fields.push_back(field);
  }
}

void ExportSender::Send(Message kind, absl::FunctionRef<void()> pack) {
  if (!std::exchange(has_begun_, true)) {
    StringInfoData response;
    pq_beginmessage(&response, PqMsg_CopyOutResponse);
    pq_sendbyte(&response, 1);  // Binary, with no columns of COPY's own.
    pq_sendint16(&response, 0);
    pq_endmessage(&response);
    Send(Message::kHeader, [&] { Pack(header_, message_); });
    pq_flush();  // The client may have other parts to start.
  }
  message_.Number(std::to_underlying(kind));
  pack();
  bytes_ = std::exchange(message_, {}).Finish();
  pq_putmessage(PqMsg_CopyData, bytes_.data(), bytes_.size());
  CHECK_FOR_INTERRUPTS();
}

void ExportSender::Flush(bool ends_group) {
  if (unsent_rows_ > 0) {
    Send(Message::kRows, [&] {
      message_.Number(std::exchange(unsent_rows_, 0));
      for (ExportColumn& column : columns_) column.Pack(message_);
    });
  }
  if (!ends_group || std::exchange(group_rows_, 0) == 0) return;
  Send(Message::kGroupEnd, [] {});
  for (ExportColumn& column : columns_) column.EndGroup();
}

void ExportSender::Added(std::size_t rows) {
  rows_ += rows;
  group_rows_ += rows;
  unsent_rows_ += rows;
  std::size_t label_bytes = 0;
  for (const ExportColumn& column : columns_) label_bytes += column.label_bytes();
  const bool ends_group = group_rows_ >= std::min(kGroupRows, kGroupValues / columns_.size()) ||
                          label_bytes >= kGroupLabelBytes;
  if (ends_group || unsent_rows_ >= RowsInMessage(columns_.size())) Flush(ends_group);
}

void ExportSender::Add(TupleTableSlot* row) {
  slot_getallattrs(row);
  for (const auto& [index, column] : std::views::enumerate(columns_))
    column.Append(row->tts_isnull[index] ? SqlValue() : row->tts_values[index]);
  Added(1);
}

void ExportSender::Add(std::span<const Reader* const> readers, Row row) {
  if (!std::ranges::equal(readers, readers_)) Flush(/*ends_group=*/true);
  readers_.assign(readers.begin(), readers.end());
  MemoryContext scratch =
      AllocSetContextCreate(CurrentMemoryContext, "shellcube export", ALLOCSET_DEFAULT_SIZES);
  MemoryContext outer = MemoryContextSwitchTo(scratch);
  while (row.index < row.table->rows) {
    const std::size_t rows =
        std::min(row.table->rows - row.index, RowsInMessage(columns_.size()) - unsent_rows_);
    for (const auto& [column, reader] : std::views::zip(columns_, readers)) {
      column.Append(*reader, row, rows);
      MemoryContextReset(scratch);
    }
    row.index += rows;
    Added(rows);
  }
  MemoryContextSwitchTo(outer);
  MemoryContextDelete(scratch);
}

void ExportSender::Finish() {
  Flush(/*ends_group=*/true);
  if (!has_begun_) Send(Message::kGroupEnd, [] {});
  pq_putemptymessage(PqMsg_CopyDone);
}

}  // namespace shellcube::postgres
