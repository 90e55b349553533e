#include "gateway/postgres/shared_views.h"

#include <absl/strings/escaping.h>

#include <format>

#include "cluster/rights/shared_views.h"
#include "schema/sql_names.h"

namespace shellcube::gateway {
namespace {

constexpr std::string_view kAmbiguousColumn = "42702";

Result<std::string> MakeAsItIs(SqlTransaction& transaction, const pb::Shared& view) {
  std::string note;
  SC_TRY(transaction.Try([&]() -> Status {
    note = SC_TRY(transaction.session().Insist(
        std::format(R"(SELECT encode("shellcube private".make_view('\x{}'), 'hex'))",
                    absl::BytesToHexString(view.SerializeAsString()))))[0][0];
    return {};
  }));
  return note;
}

}  // namespace

void ResolveView(pb::Shared& view, const pb::State& state, std::span<const std::string> notes) {
  pb::ViewSources sources = cluster::SourcesOf(view, state);
  // The types that other views have now depend on when this gateway reads the text.
  for (const std::string& note : sources.are_inferred() ? notes : notes.first(0)) {
    std::string bytes;
    pb::ViewSource other;
    if (absl::HexStringToBytes(note, &bytes) && other.ParseFromString(bytes) &&
        other.group() == view.group() && other.name() != view.name() &&
        schema::MayRead(view.query(), other.group(), other.name()))
      *sources.add_sources() = std::move(other);
  }
  *view.mutable_sources() = std::move(sources);
}

std::string MeaningOf(const pb::Shared& view) {
  std::string meaning;
  for (const pb::ViewSource& source : view.sources().sources()) {
    for (const pb::ViewSource::Column& column : source.columns())
      meaning += std::format("\n{}\n{}\n{}", column.name(), column.type(), column.key());
  }
  return meaning;
}

Result<std::string> MakeView(SqlTransaction& transaction, const pb::Shared& view) {
  Result<std::string> made = MakeAsItIs(transaction, view);
  if (made || !made.error().Is(kAmbiguousColumn) || !view.sources().are_inferred()) return made;
  // The text had one reading when it was shared, so one column of that name is a later one. It is
  // left out if no other could be.
  std::vector<pb::Shared> readings;
  for (int index = 0; index < view.sources().sources_size(); ++index) {
    pb::Shared without = view;
    pb::ViewSource& source = *without.mutable_sources()->mutable_sources(index);
    const auto is_named = [&](const pb::ViewSource::Column& column) {
      return made.error().cause.contains('"' + column.name() + '"');
    };
    if (source.group().empty() &&
        google::protobuf::erase_if(*source.mutable_columns(), is_named) != 0)
      readings.push_back(std::move(without));
  }
  return readings.size() == 1 ? MakeView(transaction, readings.front()) : made;
}

}  // namespace shellcube::gateway
