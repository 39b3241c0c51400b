// Recognizes the queries that a controller has sent again, and bounds when a deletion may run.
//
// A deletion must not reach a connection that opened after the controller's response, however long the query was
// delayed. So the controller first announces it, and the switch runs it only within kDeletionLifetime of that
// announcement, on its own clock. The controller outwaits that time for a switch that then falls silent.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "switch/core/deletion_records.h"

namespace epochwall::vswitch {

// A `query_id` names one copy of a query, and a `nonce` is that of proto::SwitchQuery.
class QueryRegistry {
 public:
  using AnswerSender = std::function<void(uint64_t query_id, std::string payload)>;

  QueryRegistry(conntrack::PageStore& pages, AnswerSender send_answer)
      : records_(pages), send_answer_(std::move(send_answer)) {}

  // Returns false if the query must not run, because it gets the answer of an earlier copy.
  bool AddQuery(uint64_t query_id, uint64_t nonce);
  // Answers the query's latest copy, because the link of an earlier one may be closed.
  void SendAnswer(uint64_t query_id, std::string payload);

  void AnnounceDeletion(Instant now, uint64_t nonce);
  // In the past unless the deletion was announced, and has not been answered.
  Instant GetDeletionDeadline(uint64_t nonce) const;
  // A failover loses an attempt's answer, so the next attempt with the same `request_id` continues its counts.
  DeletionCounts& GetOrAddDeletionCounts(Instant now, uint64_t request_id);
  DeletionCounts GetDeletionCounts(uint64_t request_id) const;

 private:
  DeletionRecords records_;
  AnswerSender send_answer_;
  std::map<uint64_t, uint64_t> running_nonces_;               // By the first copy's query_id.
  std::map<uint64_t, uint64_t> latest_query_ids_;             // By nonce.
  std::map<uint64_t, std::string> deletion_answers_;          // By nonce.
  std::deque<std::pair<Instant, uint64_t>> answer_expiries_;  // With the nonce.
};

}  // namespace epochwall::vswitch
