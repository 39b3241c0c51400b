-- Chooses the controller for each new connection of haproxy.cfg. A periodic check is always late for some connections,
-- and HAProxy cannot move a TLS session, so a controller must answer a request after the connection has arrived.

local PROBE_TIMEOUT_SECONDS = 0.5

-- A standby forwards this request, so a 200 also shows that it reaches the active controller. It needs no token.
local function probe_controller(server)
  local socket = core.tcp()
  socket:settimeout(PROBE_TIMEOUT_SECONDS)
  local status_line = socket:connect_ssl(server:get_addr(), 0)  -- The address includes the port.
      and socket:send("GET / HTTP/1.1\r\nHost: epochwall\r\nConnection: close\r\n\r\n") and socket:receive("*l")
  socket:close()
  return status_line and status_line:match("^HTTP/1.1 200 ")
end

-- Sets sess.controller to the name of the first ready controller that answers, if any does.
local function select_controller(transaction)
  local servers = core.backends.ready.servers
  local names = {}
  for name in pairs(servers) do table.insert(names, name) end
  table.sort(names)
  for _, name in ipairs(names) do
    if servers[name]:get_stats().status:match("^UP") and probe_controller(servers[name]) then
      return transaction:set_var("sess.controller", name)
    end
  end
end

core.register_action("select_controller", {"tcp-req"}, select_controller)
