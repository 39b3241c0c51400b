#include "control/controller/attachment_endpoint.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "common/roles.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/keystone_projects.h"
#include "control/api/store/resource_ids.h"

namespace epochwall::controller {
namespace {

namespace json = boost::json;

// The reads use the operator's share of the queue, which has no rate limit.
constexpr int kMaxLookupsPerHost = 4;

}  // namespace

class AttachmentEndpoint::Lookup : public std::enable_shared_from_this<Lookup> {
 public:
  // An empty `host_id` is the operator.
  Lookup(AttachmentEndpoint& endpoint, std::string host_id, const api::Call& call)
      : endpoint_(endpoint), host_id_(std::move(host_id)), port_(call.FindParameter("port").value_or("")) {
    call.RefuseParametersExcept({"port", "project_id", "host_id"});
    if (port_.empty()) api::ThrowInvalidInput("port", port_, "is empty");
    requested_host_id_ = call.FindParameter("host_id").value_or("");
    if (!requested_host_id_.empty() && !api::IsUuid(port_))
      api::ThrowInvalidInput("port", port_, "is not an ID, which host_id requires");
    if (!requested_host_id_.empty() && !host_id_.empty() && requested_host_id_ != host_id_) ThrowPortNotFound();
    if (!host_id_.empty() && requested_host_id_.empty())
      filters_ += "&binding:host_id=" + api::EncodeUrlComponent(host_id_);
    if (const auto project_id = call.FindParameter("project_id"))
      filters_ += "&project_id=" + api::EncodeUrlComponent(*project_id);
  }

  void Start(HttpServer::Responder respond) {
    respond_ = std::move(respond);
    ++endpoint_.lookup_counts_[host_id_];
    Read(fmt::format("/v2.0/ports?limit=2&{}={}{}", api::IsUuid(port_) ? "id" : "name", api::EncodeUrlComponent(port_),
                     filters_),
         &Lookup::HandlePorts);
  }

 private:
  using Step = void (Lookup::*)(const json::value& body);

  void Finish(HttpResponse response) {
    if (--endpoint_.lookup_counts_[host_id_] == 0) endpoint_.lookup_counts_.erase(host_id_);
    respond_(std::move(response));
  }

  void Read(const std::string& target, Step next_step) {
    HttpRequest request{"GET", target, {{"x-auth-token", endpoint_.tokens_.GetCurrentToken()}}};
    // Posted, because the sequencer's responders must not submit requests.
    endpoint_.route_(std::make_shared<api::ParsedRequest>(std::move(request)), [self = shared_from_this(),
                                                                                next_step](HttpResponse response) {
      self->endpoint_.loop_.Post(std::bind_front(&Lookup::RunStep, self, next_step, std::move(response)));
    });
  }

  void RunStep(Step step, const HttpResponse& response) {
    if (response.status != 200) return Finish(response);
    try {
      (this->*step)(json::parse(response.body));
    } catch (const api::ApiError& error) {
      Finish(error.MakeResponse());
    }
  }

  [[noreturn]] void ThrowPortNotFound() const {
    const std::string& host_id = host_id_.empty() ? requested_host_id_ : host_id_;
    throw api::ApiError(
        404, "PortNotFound",
        fmt::format("No port{} has the name or ID {}.", host_id.empty() ? "" : " of " + host_id, api::Quote(port_)));
  }

  void HandlePorts(const json::value& body) {
    const json::array& ports = body.at("ports").as_array();
    if (ports.empty()) ThrowPortNotFound();
    if (ports.size() > 1) {
      throw api::ApiError(409, "PortNameAmbiguous",
                          fmt::format("Several ports are named {}; use an ID.", api::Quote(port_)));
    }
    found_port_ = ports.front();
    if (requested_host_id_.empty())
      return DescribePort(found_port_.at("binding:host_id").as_string(), found_port_.at("binding:profile"));
    Read("/v2.0/ports/" + port_ + "/bindings", &Lookup::HandleBindings);
  }

  void HandleBindings(const json::value& body) {
    const json::value host_id(requested_host_id_);
    for (const json::value& binding : body.at("bindings").as_array()) {
      if (binding.at("host") == host_id) return DescribePort(requested_host_id_, binding.at("profile"));
    }
    const json::value& profile = found_port_.at("binding:profile");
    const json::value* const migrating_to = profile.as_object().if_contains("migrating_to");
    if (migrating_to == nullptr || *migrating_to != host_id) ThrowPortNotFound();
    DescribePort(requested_host_id_, profile);
  }

  void DescribePort(std::string_view host_id, const json::value& profile) {
    const json::value& port = found_port_;
    if (host_id.empty()) {
      throw api::ApiError(
          409, "PortNotBound",
          fmt::format("Port {} has no binding:host_id; bind it to this machine's host first.", api::Quote(port_)));
    }
    if (profile.as_object().contains("udp_address")) {
      throw api::ApiError(
          409, "PortUsesVmLink",
          fmt::format("Port {} uses the VM link; clear its binding:profile.udp_address first.", api::Quote(port_)));
    }
    json::array addresses;
    for (const json::value& fixed_ip : port.at("fixed_ips").as_array()) addresses.push_back(fixed_ip.at("ip_address"));
    attachment_ = {{"port_id", port.at("id")},
                   {"project_id", port.at("project_id")},
                   {"port_number", port.at("binding:vif_details").at("port_number")},
                   {"epoch", port.at("epoch")},
                   {"host_id", host_id},
                   {"addresses", std::move(addresses)},
                   {"subnets", json::array()}};
    network_id_ = api::EncodeUrlComponent(port.at("network_id").as_string());
    Read("/v1/hosts/" + api::EncodeUrlComponent(host_id), &Lookup::HandleHost);
  }

  void HandleHost(const json::value& body) {
    attachment_["tunnel_address"] = body.at("host").at("tunnel_address");
    Read("/v2.0/networks/" + network_id_ + "?fields=mtu", &Lookup::HandleNetwork);
  }

  void HandleNetwork(const json::value& body) {
    attachment_["mtu"] = body.at("network").at("mtu");
    Read("/v2.0/subnets?fields=cidr&network_id=" + network_id_, &Lookup::HandleSubnets);
  }

  // A network's subnets always fit one page.
  void HandleSubnets(const json::value& body) {
    const json::array& subnets = body.at("subnets").as_array();
    for (const json::value& subnet : subnets) attachment_["subnets"].as_array().push_back(subnet.at("cidr"));
    Finish(api::MakeJsonResponse(200, json::serialize(json::object{{"attachment", std::move(attachment_)}})));
  }

  AttachmentEndpoint& endpoint_;
  std::string host_id_;
  std::string port_;
  std::string requested_host_id_;  // The port may be migrating to it.
  std::string filters_;
  json::value found_port_;
  std::string network_id_;
  HttpServer::Responder respond_;
  json::object attachment_;
};

bool IsAttachmentRequest(const HttpRequest& request) {
  return request.method == "GET" &&
         std::string_view(request.target).substr(0, request.target.find('?')) == "/v1/attachment";
}

void AttachmentEndpoint::Serve(api::ParsedRequest& request, HttpServer::Responder respond) {
  std::shared_ptr<Lookup> lookup;
  try {
    const bool is_operator = tokens_.IsAccepted(request.token_digest()) || api::IsKeystoneOperator(request);
    const bool is_host = !is_operator && request.peer_role == kSwitchRole && !request.peer_name.empty();
    if (!is_operator && !is_host) {
      throw api::ApiError(401, "HTTPUnauthorized",
                          "Attaching a port needs the certificate of its host's switch, or the operator's token.");
    }
    const std::string host_id = is_host ? GetHostIdOfSwitch(request.peer_name) : "";
    lookup = std::make_shared<Lookup>(*this, host_id, request.GetCall());
    if (is_host && lookup_counts_[host_id] >= kMaxLookupsPerHost) {
      throw api::ApiError(429, "RateLimitExceeded",
                          fmt::format("{} already has {} requests in progress.", host_id, kMaxLookupsPerHost));
    }
  } catch (const api::ApiError& error) {
    return respond(error.MakeResponse());
  }
  lookup->Start(std::move(respond));
}

}  // namespace epochwall::controller
