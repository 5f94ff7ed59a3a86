select region, target, sum(amount) as revenue
from {{ ref('fct_orders') }}
join {{ ref('targets') }} using (region)
group by region, target
