// The report of a run, as JSON. docs/benchmark.md describes its fields.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <boost/json/value.hpp>

#include "bench/runner/run_record.h"

namespace epochwall::bench {

// The field "passed" says whether every promise was kept and the load was really offered.
boost::json::object BuildReport(const RunRecord& record);
// The violations and the enforcement times of `record`, in which no loss may be marked as proved yet.
boost::json::object BuildStrictFigures(const RunRecord& record);
// The main figures of `report`, for people.
std::string FormatSummary(const boost::json::object& report);

// The parts of BuildReport. They append to `failures` what keeps the run from passing.
void AddEditSections(const RunRecord& record, boost::json::object& report, std::vector<std::string>& failures);
void AddTrafficSections(const RunRecord& record, boost::json::object& report, std::vector<std::string>& failures);
// This one also extends the section "faults".
void AddRecoverySections(const RunRecord& record, boost::json::object& report, std::vector<std::string>& failures);
void AddLossSections(const RunRecord& record, boost::json::object& report);
// These read the section "enforcement".
void AddSlowMachineSection(const RunRecord& record, boost::json::object& report, std::vector<std::string>& failures);
void AddFloorSection(const RunRecord& record, boost::json::object& report);
void AddHeavyLoadSections(const RunRecord& record, boost::json::object& report, std::vector<std::string>& failures);

inline double ConvertToMilliseconds(RunTime time) { return static_cast<double>(time) / 1e3; }
inline double ConvertToSeconds(RunTime time) { return static_cast<double>(time) / 1e6; }
// Returns the count, p50_ms, p99_ms and max_ms of `times`; only the count if there are none.
boost::json::object SummarizeTimes(std::vector<RunTime> times);

}  // namespace epochwall::bench
