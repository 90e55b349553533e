#include "load/survey/survey.h"

#include <algorithm>

#include "schema/schema.h"

namespace shellcube::load {

Result<pb::Evidence> Survey::Report(Notes& notes) {
  pb::Evidence evidence;
  SC_TRY(formats.Report(evidence, notes));
  sentinels.Report(evidence);
  SC_TRY(totals.Report(evidence, notes));
  return evidence;
}

std::vector<Status> JudgeParts(const pb::TableSchema& schema, std::span<const pb::Evidence> parts,
                               Notes& notes) {
  pb::Evidence whole;
  for (const pb::Evidence& part : parts) {
    Formats::Merge(whole, part);
    Sentinels::Merge(whole, part);
    Totals::Merge(whole, part);
  }
  const std::vector<schema::ColumnRef> columns = schema::Columns(schema);
  Notes remarks;
  const auto judge = [&](const pb::Evidence& part) -> Status {
    for (const schema::ColumnRef& ref : columns) {
      SC_TRY(Formats::Judge(*ref.column, part, whole));
      SC_TRY(Sentinels::Judge(*ref.column, part, whole, remarks));
      SC_TRY(Totals::Judge(*ref.column, part, whole, remarks));
    }
    return {};
  };
  std::vector<Status> verdicts;
  std::ranges::transform(parts, std::back_inserter(verdicts), judge);
  if (std::ranges::all_of(verdicts, [](const Status& verdict) { return verdict.has_value(); })) {
    for (std::string& remark : remarks.Sorted()) notes.Add(std::move(remark));
  }
  return verdicts;
}

}  // namespace shellcube::load
